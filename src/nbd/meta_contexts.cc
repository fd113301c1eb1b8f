#include "nbd/meta_contexts.h"

#include <algorithm>

#include "gateway/view_reader.h"

namespace catena::nbd {

bool is_context_queried(const std::vector<std::string>& queries, std::string_view context,
                        bool is_listing) {
  return (is_listing && queries.empty()) ||
         std::ranges::any_of(queries, [&](const std::string& query) {
           return query == context ||
                  (is_listing && query.ends_with(':') && context.starts_with(query));
         });
}

void query_block_status(Attachment& attachment, const MetaContexts& contexts,
                        const Request& request, Attachment::Completion completion) {
  const std::uint64_t offset = request.offset.get();
  const std::uint64_t length = request.length.get();
  const std::uint32_t max_range_count = (request.flags.get() & kCommandRequestOne) != 0 ? 1 : 0;
  if (contexts.since_snapshot_id == 0) {
    attachment.query_allocation(offset, length, max_range_count, std::move(completion));
    return;
  }
  const auto status = std::make_shared<IoResult>(IoResult{.examined_length = length});
  const auto join =
      join_completions(contexts.has_allocation ? 2 : 1,
                       [status, completion = std::move(completion)](IoResult result) mutable {
                         completion(std::move(result.status == IoStatus::kOk ? *status : result));
                       });
  const auto store_ranges = [status, join](std::vector<Interval> IoResult::* ranges) {
    return [status, join, ranges](IoResult result) {
      ((*status).*ranges).swap(result.allocated);
      status->examined_length = std::min(status->examined_length, result.examined_length);
      join(std::move(result));
    };
  };
  attachment.query_changes(contexts.since_snapshot_id, offset, length, max_range_count,
                           store_ranges(&IoResult::changed));
  if (contexts.has_allocation) {
    attachment.query_allocation(offset, length, max_range_count,
                                store_ranges(&IoResult::allocated));
  }
}

}  // namespace catena::nbd
