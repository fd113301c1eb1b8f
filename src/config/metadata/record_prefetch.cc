#include "config/metadata/record_prefetch.h"

#include "base/prefetch.h"

namespace catena::config {
namespace {

template <typename Message>
void prefetch_messages(const google::protobuf::RepeatedPtrField<Message>& field) {
  for (const Message& message : field) {
    prefetch_objects(&message);
  }
}

}  // namespace

void prefetch_members(const RecordBatch& records) {
  for (const proto::VolumeRecord* record : records) {
    prefetch_objects(&record->volume());
  }
  for (const proto::VolumeRecord* record : records) {
    prefetch_elements(record->volume().members());
  }
  for (const proto::VolumeRecord* record : records) {
    prefetch_messages(record->volume().members());
  }
}

void prefetch_records(const RecordBatch& records) {
  prefetch_members(records);
  for (const proto::VolumeRecord* record : records) {
    prefetch_objects(&record->volume().spec());
    prefetch_elements(record->volume().retained());
    for (const proto::Member& member : record->volume().members()) {
      prefetch_objects(&member.address());
    }
  }
  for (const proto::VolumeRecord* record : records) {
    prefetch_objects(&record->volume().spec().name());
    prefetch_objects(&record->volume().spec().tenant());
    prefetch_messages(record->volume().retained());
    for (const proto::Member& member : record->volume().members()) {
      prefetch_elements(member.address());
    }
  }
}

}  // namespace catena::config
