// The part of Gateway that resolves VOLUME@SNAPSHOT. The volume's chain has the table, so a
// snapshot of a cached volume opens without the config service.
#include <algorithm>

#include "base/block.h"
#include "gateway/gateway.h"
#include "gateway/parent_reader.h"
#include "gateway/snapshot_attachment.h"
#include "gateway/volume_client.h"
#include "wire/codec.h"
#include "wire/export_name.h"
#include "wire/snapshot.pb.h"
#include "wire/snapshot_loss.h"

namespace catena {
namespace {

// Returns the visible snapshots through the one that `name` and `pinned_id` select, without the
// earlier ones that are lost.
Result<std::vector<SnapshotExport>> select_snapshots(const VolumeClient& client,
                                                     const IoResult& reply, const std::string& name,
                                                     std::uint64_t pinned_id) {
  const auto table = reply.status == IoStatus::kOk && !client.is_deleted_for_guests()
                         ? parse_protobuf<proto::SnapshotTable>(concatenate_data(reply))
                         : std::nullopt;
  std::vector<SnapshotExport> snapshots;
  for (const proto::Snapshot& snapshot :
       table ? table->snapshots() : proto::SnapshotTable::default_instance().snapshots()) {
    const bool is_lost = is_snapshot_lost(client.get_record(), snapshot.id(), snapshot.index());
    const bool is_selected = !snapshot.is_hidden() && snapshot.name() == name &&
                             (pinned_id == 0 || pinned_id == snapshot.id());
    if (is_selected && is_lost) {
      return make_error(ErrorCode::kFailedPrecondition, "a salvage has lost some of its writes");
    }
    if (snapshot.is_hidden() || is_lost) {
      continue;
    }
    proto::VolumeSpec spec = client.get_spec();
    spec.set_id(snapshot.id());
    spec.set_name(format_snapshot_name(client.get_spec().name(), snapshot.name()));
    spec.set_size_bytes(snapshot.size_bytes());
    spec.set_is_read_only(true);
    snapshots.push_back({spec, client.get_spec().id(), {snapshot.id(), snapshot.index()}});
    if (is_selected) {
      return snapshots;
    }
  }
  return make_error(ErrorCode::kNotFound, "no such snapshot");
}

}  // namespace

void Gateway::look_up_snapshot(const std::string& name, const proto::ClientIdentity& identity,
                               TimePoint deadline, SnapshotsCallback callback) {
  // It is no client of the volume, so its process does not bind it to one.
  proto::ClientIdentity reader;
  reader.set_tenant(identity.tenant());
  const auto pending = std::make_shared<SnapshotsCallback>(std::move(callback));
  const auto finish = [pending](Result<std::vector<SnapshotExport>> snapshots) {
    if (*pending) {
      std::exchange(*pending, nullptr)(std::move(snapshots));
    }
  };
  const SnapshotName parts = parse_snapshot_name(name);
  const auto query_table = [this, parts, identity, deadline,
                            finish](const Result<proto::VolumeSpec>& volume) {
    if (!volume) {
      finish(std::unexpected(volume.error()));
      return;
    }
    if (!is_format_3_enabled()) {
      finish(make_error(ErrorCode::kNotFound, "the zone has no snapshots yet"));
      return;
    }
    if (volume->name_history().has_other_tenant() && identity.tenant().empty() &&
        !is_pinned(identity)) {
      finish(make_error(ErrorCode::kFailedPrecondition,
                        "another tenant has had a volume of that name; append ':' and the id that "
                        "`catena snapshot list {}` shows",
                        parts.volume));
      return;
    }
    VolumeClient& client = *clients_.at(volume->id());
    auto requester = std::make_shared<const bool>();
    client.submit_internal_request(
        {.kind = RequestKind::kQueryTable,
         .remaining_range = {0, kSectorSize},
         .is_prepaid = true,
         .requester = requester,
         .completion = [&client, parts, identity, finish,
                        wait = client.track_wait(0)](const IoResult& reply) {
           finish(select_snapshots(client, reply, parts.snapshot, identity.pinned_volume_id()));
         }});
    context_.loop.start_timer(std::max(deadline - context_.loop.get_time(), 0ns),
                              lifetime_.guard([this, finish, parts, id = volume->id(),
                                               requester = std::move(requester)]() mutable {
                                requester = nullptr;
                                if (VolumeClient* current = find_client(id)) {
                                  current->cancel_orphaned_requests();
                                }
                                finish(describe_silent_chain(parts.volume));
                              }));
  };
  look_up_volume({parts.volume, reader, deadline, /*accepts_plain_name=*/true}, query_table);
}

void Gateway::find_snapshot(const std::string& name, const proto::ClientIdentity& identity,
                            TimePoint deadline, LookupCallback callback) {
  look_up_snapshot(name, identity, deadline,
                   [this, callback = std::move(callback)](
                       const Result<std::vector<SnapshotExport>>& snapshots) mutable {
                     if (!snapshots) {
                       callback(std::unexpected(snapshots.error()));
                       return;
                     }
                     snapshot_exports_[snapshots->back().spec.id()] = {
                         context_.loop.get_time(),
                         std::make_unique<SnapshotExport>(snapshots->back())};
                     callback(snapshots->back().spec);
                   });
}

}  // namespace catena
