#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "config/metadata/metadata_state.h"

namespace catena::config {

class Catalog;

using VolumeNames = absl::btree_map<std::string, VolumeId>;

Result<VolumeId> find_volume_id(const VolumeNames& names, const std::string& name);

// A volume that is being filled, for example by an import, has a temporary name that no request can
// choose. It gets its final name in one commit, so no interruption leaves partial content under it.
inline constexpr std::string_view kIncompleteMarker = "+incomplete-";
// Follows the former name of a deleted volume whose snapshots clones still read.
inline constexpr std::string_view kHiddenMarker = "+deleted-";

inline bool is_hidden_name(std::string_view name) { return name.contains(kHiddenMarker); }

// Returns for example "disk+incomplete-00000000000004d2".
std::string make_incomplete_name(std::string_view final_name, std::uint64_t request_id);
bool is_incomplete_name(std::string_view name);
// Returns whether a server that a rebuild has missed may know that the volume was completed.
bool may_be_complete(const Catalog& catalog, const proto::VolumeRecord& record);

// See Catalog::get_former_names.
std::map<std::string, std::uint64_t> list_former_names(const MetadataState& committed);

// Returns the name under which a deleted tenant is recorded. No volume can have it.
std::string make_tenant_history_name(const std::string& tenant);

}  // namespace catena::config
