#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "store/block_loader.h"
#include "store/store.h"
#include "store/store_state.h"

namespace catena {

// Reads and verifies committed blocks.
class BlockReader {
 public:
  // Receives a block for which a scan got an error from the disk.
  using ErrorHandler =
      std::move_only_function<void(const std::shared_ptr<BlockMap>&, std::uint64_t)>;

  BlockReader(StoreState& state, ErrorHandler error_handler)
      : state_(state), error_handler_(std::move(error_handler)) {}

  // See Store.
  void read(const std::shared_ptr<BlockMap>& map, Interval range,
            Store::Completion<ReadResult> completion);
  void scan(const std::shared_ptr<BlockMap>& map, const ScanRequest& request,
            Store::Completion<ScanResult> completion);
  void find_allocated(const std::shared_ptr<BlockMap>& map, Interval range,
                      std::size_t max_interval_count,
                      Store::Completion<AllocatedBlocks> completion);

 private:
  // Returns true if `lookup` is complete. Otherwise it takes `completion`, and either fails it or
  // passes it to `retry` when the missing pages are loaded.
  template <typename Value, typename Retry>
  bool require_complete(BlockMap& map, const MapLookup& lookup,
                        Store::Completion<Value>& completion, Retry retry);

  // Like load_blocks, but joins a pending load of the same block.
  void load_single_block(DataReference block, LoadCallback callback);

  StoreState& state_;
  ErrorHandler error_handler_;
  // A location keeps its content while it is being loaded, because the load delays its reuse.
  absl::flat_hash_map<Location, absl::InlinedVector<LoadCallback, 1>> pending_loads_;
};

// Returns kNotFound if `map` was removed.
Status check_map_exists(const BlockMap& map);

// Runs `completion` with `result` in this iteration of the loop.
template <typename Value>
void complete_later(StoreIo& io, Store::Completion<Value> completion,
                    std::type_identity_t<Result<Value>> result) {
  io.defer([completion = std::move(completion), result = std::move(result)]() mutable {
    completion(std::move(result));
  });
}

}  // namespace catena
