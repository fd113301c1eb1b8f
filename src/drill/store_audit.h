#pragma once

#include <filesystem>
#include <span>

#include "deploy/node_group.h"
#include "drill/drill.h"

namespace catena::drill {

// Runs `catena fsck` on the stores of the stopped `servers`, and compares their replicas with
// `chains` and with each other. The output of fsck goes to `output_directory`.
Result<StoreAudit> audit_stores(std::span<const LocalNode> servers, const ChainMap& chains,
                                const std::filesystem::path& output_directory);

}  // namespace catena::drill
