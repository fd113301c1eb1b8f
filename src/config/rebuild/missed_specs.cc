#include "config/rebuild/missed_specs.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/probe.h"

namespace catena::config {
namespace {

using Spec = proto::VolumeSpec;

struct SpecMerge {
  Spec& spec;
  const Spec& missed;
  const proto::AdoptedSpec& adopted;
  bool is_later;  // `missed` follows the adopted spec, and precedes the rebuild.
};

struct MergeRule {
  std::array<int, 3> field_numbers;  // Padded with 0.
  void (*merge)(const SpecMerge&);
};

// A deleted volume keeps the name that hides it, and a completed import its final one.
bool is_name_replaced(const SpecMerge& merge) {
  return !merge.adopted.is_name_updated() && !is_hidden_name(merge.spec.name()) &&
         !is_incomplete_name(merge.missed.name()) &&
         (merge.is_later || is_incomplete_name(merge.spec.name()));
}

// They are applied in this order.
constexpr auto kMergeRules = std::to_array<MergeRule>({
    // Only a rebuild changes these, to tell two tenants apart.
    {{Spec::kIdFieldNumber, Spec::kTenantFieldNumber, Spec::kTenantIdFieldNumber},
     [](const SpecMerge&) {}},
    {{Spec::kNameFieldNumber, Spec::kNameHistoryFieldNumber},
     [](const SpecMerge& merge) {
       if (is_name_replaced(merge) && merge.spec.name() != merge.missed.name()) {
         merge.spec.set_name(merge.missed.name());
         *merge.spec.mutable_name_history() = merge.missed.name_history();
       }
     }},
    {{Spec::kSizeBytesFieldNumber},
     [](const SpecMerge& merge) {
       merge.spec.set_size_bytes(std::max(merge.spec.size_bytes(), merge.missed.size_bytes()));
     }},
    {{Spec::kReconnectSequenceFieldNumber},
     [](const SpecMerge& merge) {
       merge.spec.set_reconnect_sequence(
           std::max(merge.spec.reconnect_sequence(), merge.missed.reconnect_sequence()));
     }},
    {{Spec::kExportTableFieldNumber},
     [](const SpecMerge& merge) {
       if (merge.missed.export_table().sequence() > merge.spec.export_table().sequence()) {
         *merge.spec.mutable_export_table() = merge.missed.export_table();
       }
     }},
    {{Spec::kAttachmentSequenceFieldNumber, Spec::kAttachedGatewayFieldNumber},
     [](const SpecMerge& merge) {
       if (merge.missed.attachment_sequence() > merge.spec.attachment_sequence()) {
         merge.spec.set_attachment_sequence(merge.missed.attachment_sequence());
         merge.spec.set_attached_gateway(merge.missed.attached_gateway());
       }
     }},
    {{Spec::kIopsLimitFieldNumber, Spec::kBandwidthLimitFieldNumber,
      Spec::kBurstSecondsFieldNumber},
     [](const SpecMerge& merge) {
       if (merge.is_later && !merge.adopted.is_iops_limit_updated()) {
         merge.spec.set_iops_limit(merge.missed.iops_limit());
       }
       if (merge.is_later && !merge.adopted.is_bandwidth_limit_updated()) {
         merge.spec.set_bandwidth_limit(merge.missed.bandwidth_limit());
       }
       if (merge.is_later && !merge.adopted.is_burst_seconds_updated()) {
         merge.spec.set_burst_seconds(merge.missed.burst_seconds());
       }
     }},
    // A protection that the operator has since removed may return, which loses nothing.
    {{Spec::kHasDeletionProtectionFieldNumber},
     [](const SpecMerge& merge) {
       if (merge.is_later && merge.missed.has_deletion_protection()) {
         merge.spec.set_has_deletion_protection(true);
       }
     }},
    {{Spec::kIsHiddenFieldNumber, Spec::kIsReadOnlyFieldNumber},
     [](const SpecMerge& merge) {
       if (merge.spec.is_hidden() || merge.missed.is_hidden()) {
         merge.spec.set_is_hidden(true);
         merge.spec.set_is_read_only(true);
       } else if (merge.is_later && !merge.adopted.is_read_only_updated()) {
         merge.spec.set_is_read_only(merge.missed.is_read_only());
       }
     }},
    // is_released follows the chain's snapshot table, and the rest is fixed.
    {{Spec::kParentFieldNumber},
     [](const SpecMerge& merge) {
       if (reads_parent(merge.spec)) {
         merge.spec.mutable_parent()->set_is_flattening(
             !merge.spec.is_hidden() &&
             (merge.spec.parent().is_flattening() ||
              (merge.is_later && merge.missed.parent().is_flattening())));
       }
     }},
});

// Copies the fields that may change in both directions.
void copy_settings(const proto::Volume& volume, proto::AdoptedSpec& adopted) {
  adopted.set_revision(volume.revision());
  adopted.set_is_read_only(volume.spec().is_read_only());
  adopted.set_iops_limit(volume.spec().iops_limit());
  adopted.set_bandwidth_limit(volume.spec().bandwidth_limit());
  adopted.set_burst_seconds(volume.spec().burst_seconds());
}

void merge_spec(proto::VolumeRecord& record, const proto::Volume& activation) {
  Spec& spec = *record.mutable_volume()->mutable_spec();
  // The volume has served since the rebuild, so its deletion would lose those writes.
  if (activation.spec().is_hidden() && !spec.is_hidden() &&
      activation.epoch() < record.volume().epoch()) {
    return;
  }
  proto::AdoptedSpec& adopted = *record.mutable_adopted_spec();
  const SpecMerge merge{spec, activation.spec(), adopted,
                        activation.revision() > adopted.revision() &&
                            activation.revision() < adopted.rebuild_revision()};
  for (const MergeRule& rule : kMergeRules) {
    rule.merge(merge);
  }
  if (merge.is_later) {
    copy_settings(activation, adopted);
  }
}

void assign_unique_name(const Catalog& catalog, Spec& spec) {
  std::string name = spec.name();
  do {
    name = fmt::format("{}-{}", name, spec.id());
  } while (catalog.get_volume_names().contains(name));
  catalog.assign_name(spec, name);
}

// Adds a suffix to the name of `record`, or to that of the volume that has it in the catalog.
void resolve_name_conflict(Catalog& catalog, proto::VolumeRecord& record) {
  Spec& spec = *record.mutable_volume()->mutable_spec();
  const auto holder = catalog.get_volume_names().find(spec.name());
  if (holder == catalog.get_volume_names().end() || holder->second == spec.id()) {
    return;
  }
  count_probe("config.missed_name_conflict");
  if (get_name_revision(catalog.get_volume(holder->second)) > get_name_revision(record)) {
    assign_unique_name(catalog, spec);
    return;
  }
  catalog.change_volume(holder->second, VolumeWrite::kForMembers, [&](proto::VolumeRecord& other) {
    assign_unique_name(catalog, *other.mutable_volume()->mutable_spec());
  });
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

std::uint64_t get_name_revision(const proto::VolumeRecord& record) {
  return record.has_adopted_spec() && !record.adopted_spec().is_name_updated()
             ? record.adopted_spec().revision()
             : record.volume().revision();
}

proto::Volume apply_later_changes(proto::VolumeRecord& record, proto::Volume activation) {
  if (!record.has_adopted_spec() || activation.revision() > record.volume().revision()) {
    record.clear_adopted_spec();
    return activation;
  }
  merge_spec(record, activation);
  activation.set_revision(record.volume().revision());
  *activation.mutable_spec() = record.volume().spec();
  return activation;
}

void merge_missed_specs(Catalog& catalog, const proto::Registration& registration) {
  for (const proto::Volume& activation : registration.activations()) {
    const VolumeId id = activation.spec().id();
    const proto::VolumeRecord* known = catalog.find_volume(id);
    if (known == nullptr || known->volume().is_deleted() || !known->has_adopted_spec()) {
      continue;
    }
    proto::VolumeRecord merged = *known;
    merge_spec(merged, activation);
    resolve_name_conflict(catalog, merged);
    if (merged.SerializeAsString() != known->SerializeAsString()) {
      catalog.change_volume(id, VolumeWrite::kForMembers, [&](proto::VolumeRecord& record) {
        *record.mutable_volume()->mutable_spec() = merged.volume().spec();
        *record.mutable_adopted_spec() = merged.adopted_spec();
      });
    }
  }
}

bool has_outlived_deletion(const proto::Volume& volume, std::uint64_t highest_term) {
  return volume.epoch() / kEpochsPerTerm > highest_term;
}

std::vector<VolumeId> judge_missed_deletions(Catalog& catalog, NodeId server,
                                             const proto::Registration& registration) {
  std::vector<VolumeId> ids;
  for (const VolumeId id : registration.deleted_volume_ids()) {
    const proto::VolumeRecord* known = catalog.find_volume(id);
    if (known == nullptr || known->volume().is_deleted() || std::ranges::count(ids, id) != 0) {
      continue;
    }
    if (find_member(known->volume(), server) != nullptr &&
        !has_outlived_deletion(known->volume(), registration.highest_term())) {
      ids.push_back(id);
    } else if (!known->volume().is_deletion_overruled()) {
      catalog.change_volume(id, VolumeWrite::kForMembers, [](proto::VolumeRecord& record) {
        record.mutable_volume()->set_is_deletion_overruled(true);
      });
    }
  }
  return ids;
}

std::vector<int> list_merged_fields() {
  std::vector<int> numbers;
  for (const MergeRule& rule : kMergeRules) {
    std::ranges::remove_copy(rule.field_numbers, std::back_inserter(numbers), 0);
  }
  return numbers;
}

}  // namespace catena::config
