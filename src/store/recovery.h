#pragma once

#include <memory>
#include <optional>

#include "store/store_state.h"

namespace catena {

// Rebuilds the state from the checkpoint and the intact prefix of the log. It writes nothing, and
// leaves the maps frozen. If `identity` is set, the store must belong to it.
void recover_state(EventLoop& loop, Disk& disk, std::optional<StoreIdentity> identity,
                   const StoreOptions& options,
                   Store::Completion<std::unique_ptr<StoreState>> completion);

}  // namespace catena
