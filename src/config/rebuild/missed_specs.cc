#include "config/rebuild/missed_specs.h"

#include <algorithm>

namespace catena::config {
namespace {

// Copies the fields that may change in both directions.
void copy_settings(const proto::Volume& volume, proto::AdoptedSpec& adopted) {
  adopted.set_revision(volume.revision());
  adopted.set_is_read_only(volume.spec().is_read_only());
  adopted.set_iops_limit(volume.spec().iops_limit());
  adopted.set_bandwidth_limit(volume.spec().bandwidth_limit());
  adopted.set_burst_seconds(volume.spec().burst_seconds());
}

void merge_settings(const proto::AdoptedSpec& adopted, const proto::VolumeSpec& missed,
                    proto::VolumeSpec& spec) {
  // A protection that the operator has since removed may return, which loses nothing.
  spec.set_has_deletion_protection(spec.has_deletion_protection() ||
                                   missed.has_deletion_protection());
  if (!adopted.is_read_only_updated()) {
    spec.set_is_read_only(missed.is_read_only());
  }
  if (!adopted.is_iops_limit_updated()) {
    spec.set_iops_limit(missed.iops_limit());
  }
  if (!adopted.is_bandwidth_limit_updated()) {
    spec.set_bandwidth_limit(missed.bandwidth_limit());
  }
  if (!adopted.is_burst_seconds_updated()) {
    spec.set_burst_seconds(missed.burst_seconds());
  }
}

void merge_counters(const proto::VolumeSpec& missed, proto::VolumeSpec& spec) {
  spec.set_size_bytes(std::max(spec.size_bytes(), missed.size_bytes()));
  spec.set_reconnect_sequence(std::max(spec.reconnect_sequence(), missed.reconnect_sequence()));
  if (missed.export_table().sequence() > spec.export_table().sequence()) {
    *spec.mutable_export_table() = missed.export_table();
  }
  if (missed.attachment_sequence() > spec.attachment_sequence()) {
    spec.set_attachment_sequence(missed.attachment_sequence());
    spec.set_attached_gateway(missed.attached_gateway());
  }
}

void merge_values(proto::VolumeRecord& record, const proto::Volume& activation) {
  proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
  merge_counters(activation.spec(), spec);
  if (proto::AdoptedSpec& adopted = *record.mutable_adopted_spec();
      activation.revision() > adopted.revision() &&
      activation.revision() < adopted.rebuild_revision()) {
    merge_settings(adopted, activation.spec(), spec);
    copy_settings(activation, adopted);
  }
}

// Returns whether it changed `record`.
bool merge_missed_spec(const Catalog& catalog, proto::VolumeRecord& record,
                       const proto::Volume& activation) {
  const std::string previous_record = record.SerializeAsString();
  proto::VolumeSpec& spec = *record.mutable_volume()->mutable_spec();
  const proto::VolumeSpec& missed = activation.spec();
  merge_values(record, activation);
  if (is_incomplete_name(spec.name()) && !is_incomplete_name(missed.name())) {
    std::string name = missed.name();
    while (catalog.get_volume_names().contains(name)) {
      name = fmt::format("{}-{}", name, spec.id());
    }
    catalog.assign_name(spec, name);
  }
  return record.SerializeAsString() != previous_record;
}

}  // namespace

void record_adopted_spec(proto::VolumeRecord& record, std::uint64_t rebuild_revision) {
  record.clear_adopted_spec();
  record.mutable_adopted_spec()->set_rebuild_revision(rebuild_revision);
  copy_settings(record.volume(), *record.mutable_adopted_spec());
}

void record_updated_settings(proto::VolumeRecord& record,
                             const admin::UpdateVolumeRequest& request) {
  if (!record.has_adopted_spec()) {
    return;
  }
  proto::AdoptedSpec updates;
  updates.set_is_read_only_updated(request.has_read_only());
  updates.set_is_iops_limit_updated(request.has_iops_limit());
  updates.set_is_bandwidth_limit_updated(request.has_bandwidth_limit());
  updates.set_is_burst_seconds_updated(request.has_burst_seconds());
  record.mutable_adopted_spec()->MergeFrom(updates);  // False values replace nothing.
}

std::uint64_t allocate_sequence(Catalog& catalog, const proto::VolumeRecord& record,
                                std::uint64_t previous_sequence) {
  // Missed servers may know higher sequences, but none above the rebuild's revision.
  return std::max(previous_sequence + 1,
                  record.has_adopted_spec() ? catalog.allocate_revision() : 0);
}

proto::Volume apply_later_changes(proto::VolumeRecord& record, proto::Volume activation) {
  if (!record.has_adopted_spec() || activation.revision() > record.volume().revision()) {
    return activation;
  }
  merge_values(record, activation);
  activation.set_revision(record.volume().revision());
  const proto::VolumeSpec& merged = record.volume().spec();
  proto::VolumeSpec& spec = *activation.mutable_spec();
  merge_counters(merged, spec);
  spec.set_is_read_only(merged.is_read_only());
  spec.set_has_deletion_protection(merged.has_deletion_protection());
  spec.set_iops_limit(merged.iops_limit());
  spec.set_bandwidth_limit(merged.bandwidth_limit());
  spec.set_burst_seconds(merged.burst_seconds());
  return activation;
}

void merge_missed_specs(Catalog& catalog, const proto::Registration& registration) {
  for (const proto::Volume& activation : registration.activations()) {
    const VolumeId id = activation.spec().id();
    if (const proto::VolumeRecord* known = catalog.find_volume(id);
        known != nullptr && !known->volume().is_deleted() && known->has_adopted_spec()) {
      catalog.change_volume(id, [&](proto::VolumeRecord& record) {
        return merge_missed_spec(catalog, record, activation) ? VolumeWrite::kForMembers
                                                              : VolumeWrite::kNone;
      });
    }
  }
}

}  // namespace catena::config
