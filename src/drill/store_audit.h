#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <span>

#include "deploy/node_group.h"
#include "drill/record.h"
#include "drill/zone.h"

namespace catena::drill {

// Runs `catena fsck --json` on the stores of the stopped `servers`, and returns its entries.
Result<std::vector<nlohmann::json>> run_fsck(std::span<const LocalNode> servers,
                                             const std::filesystem::path& directory);

// Compares the replicas in entries of `catena fsck --json` with `chains` and with each other.
StoreAudit audit_stores(const std::vector<nlohmann::json>& stores, const ChainMap& chains);

}  // namespace catena::drill
