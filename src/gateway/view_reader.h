#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/lifetime.h"
#include "gateway/guest_request.h"

namespace catena {

class ParentReader;
class ParentReaders;
class VolumeClient;

// The live volume, or with an id one of its snapshots.
struct View {
  std::uint64_t snapshot_id = 0;
  std::uint64_t snapshot_index = 0;
};

// Reads a view of a volume, with the blocks that it inherits from its parent. Ranges are in bytes,
// aligned to sectors and within the view. No completion runs inside the call that registered it, or
// after the reader's destruction, which cancels its requests to the ancestors too.
class ViewReader {
 public:
  using Completion = Attachment::Completion;
  // Sends a request to the volume's own chain.
  using Sender = std::function<void(GuestRequest)>;

  // A hidden volume or snapshot is deleted for all but the kParent of clones.
  enum class Role : std::uint8_t { kClient, kParent };

  // Keeps `volume` in the gateway's cache.
  ViewReader(ParentReaders& parents, VolumeClient& volume, View view, Sender sender,
             Role role = Role::kClient);
  ViewReader(const ViewReader&) = delete;
  ViewReader& operator=(const ViewReader&) = delete;
  ~ViewReader();

  // Returns the requester that expires with this reader.
  [[nodiscard]] Requester get_requester() const { return token_; }
  // Ends the requests whose requester has expired, in this volume and in its ancestors.
  void cancel_orphaned_requests();

  // See Attachment for these three.
  void read(Interval range, const Requester& requester, Completion completion);
  void query_allocation(Interval range, std::uint32_t max_range_count, const Requester& requester,
                        Completion completion);
  // A `since_snapshot_id` of 0 asks for all that the view does not inherit.
  void query_changes(std::uint64_t since_snapshot_id, Interval range, std::uint32_t max_range_count,
                     const Requester& requester, Completion completion);
  // Like query_allocation, for the parent's blocks outside of the `excluded` ranges. It does not
  // ask the parent if they cover `range`, and fails only if they do not cover its start.
  void query_parent(Interval range, std::vector<Interval> excluded, std::uint32_t max_range_count,
                    const Requester& requester, Completion completion);

  // Returns null unless the volume's record names a parent that it still reads.
  ParentReader* find_parent();
  // Copies the parent's data for the whole blocks of `range` that the live volume still inherits.
  void fill_blocks(Interval range, Completion completion, bool must_leave_reserve = false);
  [[nodiscard]] VolumeClient& get_volume() const { return volume_; }

 private:
  using Attempt = std::function<void(Completion)>;

  // A request that waits for the parent. It is the requester of all that it has started there.
  struct ParentWait {
    Requester requester;
    std::shared_ptr<const void> tracked_wait;
    Completion completion;
  };
  using ParentWaits = std::list<std::shared_ptr<ParentWait>>;

  [[nodiscard]] bool is_deleted() const;
  void handle_spec_change();
  void send_request(GuestRequest request, Completion completion);
  // Keeps `completion`, and replaces it with one that owns nothing.
  Requester start_parent_wait(const Requester& requester, Completion& completion);
  // Repeats `attempt` once if the parent is gone, since a flattening may have just ended.
  void run_attempts(Attempt attempt, Completion completion);
  void add_inherited_data(Interval range, IoResult own, const Requester& requester,
                          Completion completion);
  void add_inherited_allocation(std::uint64_t offset, std::uint32_t max_range_count,
                                const IoResult& changes, IoResult own, const Requester& requester,
                                Completion completion);

  ParentReaders& parents_;
  VolumeClient& volume_;
  View view_;
  Sender sender_;
  Role role_;
  std::shared_ptr<ParentReader> parent_;
  ParentWaits parent_waits_;
  std::shared_ptr<const void> token_ = std::make_shared<bool>();
  std::shared_ptr<Callback> spec_callback_;
  Lifetime lifetime_;
};

// Returns a completion for each of `count` requests. After the last one, `completion` receives the
// first failure, or else an empty success.
std::function<void(IoResult)> join_completions(std::size_t count,
                                               Attachment::Completion completion);

// Both take ascending, disjoint ranges, and return the part of the result below `end`.
std::vector<Interval> subtract_ranges(const std::vector<Interval>& ranges,
                                      const std::vector<Interval>& removed, std::uint64_t end);
std::vector<Interval> unite_ranges(const std::vector<Interval>& first,
                                   const std::vector<Interval>& second, std::uint64_t end);

}  // namespace catena
