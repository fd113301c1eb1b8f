#pragma once

#include <string>
#include <vector>

#include "gateway/attachment.h"
#include "nbd/protocol.h"

namespace catena::nbd {

inline constexpr std::uint32_t kAllocationContextId = 1;
inline constexpr std::uint32_t kDirtyBitmapContextId = 2;

// The contexts that a client has selected for one export.
struct MetaContexts {
  std::string export_name;
  bool has_allocation = false;
  std::uint64_t since_snapshot_id = 0;  // Of its one dirty bitmap; 0 without one.

  [[nodiscard]] bool is_empty() const { return !has_allocation && since_snapshot_id == 0; }
};

// Returns whether `queries` ask for `context`. A listing also matches a prefix that ends with ':',
// and without a query everything.
bool is_context_queried(const std::vector<std::string>& queries, std::string_view context,
                        bool is_listing);

// Runs NBD_CMD_BLOCK_STATUS. The result has the dirty bitmap in `changed`.
void query_block_status(Attachment& attachment, const MetaContexts& contexts,
                        const Request& request, Attachment::Completion completion);

}  // namespace catena::nbd
