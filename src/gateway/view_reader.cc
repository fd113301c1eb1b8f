#include "gateway/view_reader.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/parent_reader.h"
#include "gateway/volume_client.h"
#include "wire/snapshot_loss.h"

namespace catena {
namespace {

// Returns the data of `own`, which starts at `offset`, before each of its inherited ranges and
// after the last. A part of a buffer is copied, because it would keep the zeroes of the inherited
// ones.
std::vector<IoResult> extract_own_parts(const IoResult& own, std::uint64_t offset) {
  const std::vector<Interval>& inherited = own.inherited.get_intervals();
  std::vector<IoResult> parts(inherited.size() + 1);
  std::size_t index = 0;
  for (const Buffer& buffer : own.data) {
    const std::uint64_t buffer_end = offset + buffer.size();
    for (std::uint64_t begin = offset; begin < buffer_end;) {
      if (index < inherited.size() && inherited[index].begin <= begin) {
        begin = inherited[index].end;
        index += begin <= buffer_end ? 1 : 0;
        continue;
      }
      const std::uint64_t end =
          index < inherited.size() ? std::min(inherited[index].begin, buffer_end) : buffer_end;
      const Buffer part = buffer.slice(begin - offset, end - begin);
      parts[index].data.push_back(
          part.size() == buffer.size() ? part : Buffer::copy_from(part.get_bytes()));
      begin = end;
    }
    offset = buffer_end;
  }
  return parts;
}

}  // namespace

std::function<void(IoResult)> join_completions(std::size_t count,
                                               Attachment::Completion completion) {
  struct Join {
    std::size_t remaining_count;
    Attachment::Completion completion;
    IoResult result;
  };
  return [join = std::make_shared<Join>(count, std::move(completion))](IoResult result) {
    if (join->result.status == IoStatus::kOk && result.status != IoStatus::kOk) {
      join->result = std::move(result);
    }
    if (--join->remaining_count == 0) {
      join->completion(std::move(join->result));
    }
  };
}

std::vector<Interval> subtract_ranges(const std::vector<Interval>& ranges,
                                      const std::vector<Interval>& removed, std::uint64_t end) {
  std::vector<Interval> remaining;
  auto next = removed.begin();
  for (Interval range : ranges) {
    range.end = std::min(range.end, end);
    while (range.begin < range.end) {
      next = std::find_if(next, removed.end(),
                          [&](const Interval& other) { return other.end > range.begin; });
      const Interval gap = next == removed.end() ? Interval{range.end, range.end} : *next;
      if (range.begin < gap.begin) {
        remaining.push_back({range.begin, std::min(range.end, gap.begin)});
      }
      range.begin = gap.end;
    }
  }
  return remaining;
}

std::vector<Interval> unite_ranges(const std::vector<Interval>& first,
                                   const std::vector<Interval>& second, std::uint64_t end) {
  std::vector<Interval> sorted;
  std::ranges::merge(first, second, std::back_inserter(sorted), {}, &Interval::begin,
                     &Interval::begin);
  std::vector<Interval> united;
  for (Interval range : sorted) {
    range.end = std::min(range.end, end);
    if (!united.empty() && range.begin <= united.back().end) {
      united.back().end = std::max(united.back().end, range.end);
    } else if (range.begin < range.end) {
      united.push_back(range);
    }
  }
  return united;
}

ViewReader::ViewReader(ParentReaders& parents, VolumeClient& volume, View view, Sender sender,
                       Role role)
    : parents_(parents),
      volume_(volume),
      view_(view),
      sender_(std::move(sender)),
      role_(role),
      spec_callback_(std::make_shared<Callback>([this] { handle_spec_change(); })) {
  volume_.add_reference();
  volume_.add_spec_callback(spec_callback_);
  find_parent();  // The config service may be down by the time of the first inherited read.
}

ViewReader::~ViewReader() {
  token_ = nullptr;
  cancel_orphaned_requests();
  volume_.remove_reference();
}

void ViewReader::cancel_orphaned_requests() {
  ParentWaits orphans;
  for (auto next = parent_waits_.begin(); next != parent_waits_.end();) {
    if (const auto wait = next++; (*wait)->requester.expired()) {
      orphans.splice(orphans.end(), parent_waits_, wait);
    }
  }
  const bool has_orphans = !orphans.empty();
  orphans.clear();
  volume_.cancel_orphaned_requests();
  if (has_orphans && parent_ != nullptr) {
    parent_->cancel_orphaned_requests();
  }
}

bool ViewReader::is_deleted() const {
  return role_ == Role::kClient ? volume_.is_deleted_for_guests() : volume_.is_deleted();
}

void ViewReader::handle_spec_change() {
  if (!is_deleted()) {
    find_parent();  // The first record may name a further ancestor.
    return;
  }
  for (const std::shared_ptr<ParentWait>& wait : parent_waits_) {
    wait->requester.reset();
    parents_.complete_later(lifetime_.guard(std::move(wait->completion)),
                            {.status = IoStatus::kDeleted});
  }
  cancel_orphaned_requests();
}

ParentReader* ViewReader::find_parent() {
  const proto::VolumeSpec& spec = volume_.get_spec();
  if (!spec.has_parent() || spec.parent().is_released()) {
    return nullptr;  // An earlier reader is kept for the requests in progress.
  }
  if (parent_ == nullptr) {
    parent_ = parents_.get_reader(spec.parent());
  }
  return parent_.get();
}

void ViewReader::send_request(GuestRequest request, Completion completion) {
  request.view.snapshot_id = view_.snapshot_id;
  request.completion = lifetime_.guard([this, completion =
                                                  std::move(completion)](IoResult result) mutable {
    // The record is at least as new as the epoch that has answered.
    if (is_deleted() || (result.is_snapshot_hidden && role_ == Role::kClient)) {
      result = {.status = IoStatus::kDeleted};
    } else if (view_.snapshot_id != 0 &&
               is_snapshot_lost(volume_.get_record(), view_.snapshot_id, view_.snapshot_index)) {
      count_probe("gateway.lost_snapshot_refused");
      result = {.status = IoStatus::kDamaged,
                .cause = "a salvage has lost writes of the snapshot that holds this range"};
    }
    completion(std::move(result));
  });
  sender_(std::move(request));
}

Requester ViewReader::start_parent_wait(const Requester& requester, Completion& completion) {
  const VolumeId id = view_.snapshot_id != 0 ? view_.snapshot_id : volume_.get_spec().id();
  const auto position = parent_waits_.insert(
      parent_waits_.end(), std::make_shared<ParentWait>(
                               requester, role_ == Role::kClient ? volume_.track_wait(id) : nullptr,
                               std::move(completion)));
  completion = [this, position, wait = Requester(*position)](IoResult result) {
    if (!wait.expired()) {
      Completion finish = std::move((*position)->completion);
      parent_waits_.erase(position);
      finish(std::move(result));
    }
  };
  return *position;
}

void ViewReader::run_attempts(Attempt attempt, Completion completion) {
  attempt(lifetime_.guard([attempt, completion = std::move(completion)](IoResult result) mutable {
    if (result.status == IoStatus::kNoParent) {
      attempt(std::move(completion));
    } else {
      completion(std::move(result));
    }
  }));
}

void ViewReader::read(Interval range, const Requester& requester, Completion completion) {
  const auto attempt = [this, range, requester](Completion finish) {
    send_request({.kind = RequestKind::kRead, .remaining_range = range, .requester = requester},
                 [this, range, requester, finish = std::move(finish)](IoResult own) mutable {
                   add_inherited_data(range, std::move(own), requester, std::move(finish));
                 });
  };
  run_attempts(attempt, std::move(completion));
}

void ViewReader::add_inherited_data(Interval range, IoResult own, const Requester& requester,
                                    Completion completion) {
  if (own.status != IoStatus::kOk || own.inherited.empty()) {
    completion(std::move(own));
    return;
  }
  ParentReader* parent = find_parent();
  if (parent == nullptr) {
    completion({.status = IoStatus::kNoParent});
    return;
  }
  count_probe("gateway.inherited_read");
  const Requester wait = start_parent_wait(requester, completion);
  const std::vector<Interval>& inherited = own.inherited.get_intervals();
  // Each inherited range is appended to the part before it.
  const auto parts = std::make_shared<std::vector<IoResult>>(extract_own_parts(own, range.begin));
  const auto join = join_completions(
      inherited.size(), [parts, completion = std::move(completion)](IoResult result) mutable {
        for (IoResult& part : *parts) {
          std::ranges::move(part.data, std::back_inserter(result.data));
        }
        completion(std::move(result));
      });
  for (std::size_t index = 0; index < inherited.size(); ++index) {
    parent->read(inherited[index], wait, [parts, index, join](IoResult part) {
      std::ranges::move(std::exchange(part.data, {}), std::back_inserter((*parts)[index].data));
      join(std::move(part));
    });
  }
}

void ViewReader::query_changes(std::uint64_t since_snapshot_id, Interval range,
                               std::uint32_t max_range_count, const Requester& requester,
                               Completion completion) {
  send_request({.kind = RequestKind::kQueryChanges,
                .remaining_range = range,
                .max_range_count = max_range_count,
                .view = {.since_snapshot_id = since_snapshot_id},
                .requester = requester},
               std::move(completion));
}

// The changes are asked first. A block that is written in between then counts as the parent's or as
// allocated, and never as a hole that it was at no time.
void ViewReader::query_allocation(Interval range, std::uint32_t max_range_count,
                                  const Requester& requester, Completion completion) {
  const auto query_own_blocks = [=, this](IoResult changes, Completion finish) {
    if (changes.status != IoStatus::kOk && changes.status != IoStatus::kDamaged) {
      finish(std::move(changes));
      return;
    }
    send_request(
        {.kind = RequestKind::kQueryAllocation,
         .remaining_range = range,
         .max_range_count = max_range_count,
         .requester = requester},
        [=, this, changes = std::move(changes), finish = std::move(finish)](IoResult own) mutable {
          add_inherited_allocation(range.begin, max_range_count, changes, std::move(own), requester,
                                   std::move(finish));
        });
  };
  const auto attempt = [=, this](Completion finish) {
    query_changes(0, range, max_range_count, requester,
                  [query_own_blocks, finish = std::move(finish)](IoResult changes) mutable {
                    query_own_blocks(std::move(changes), std::move(finish));
                  });
  };
  // A record that has not arrived yet may name a parent.
  if (volume_.get_record().epoch() != 0 && !volume_.get_spec().has_parent()) {
    query_own_blocks({}, std::move(completion));
  } else {
    run_attempts(attempt, std::move(completion));
  }
}

void ViewReader::add_inherited_allocation(std::uint64_t offset, std::uint32_t max_range_count,
                                          const IoResult& changes, IoResult own,
                                          const Requester& requester, Completion completion) {
  if (own.status != IoStatus::kOk || own.parent_version == 0) {
    completion(std::move(own));
    return;
  }
  std::uint64_t end = offset + own.examined_length;
  std::vector<Interval> excluded = own.allocated;
  // A block that is changed and not allocated is trimmed, unless a revert between the two answers
  // has undone its change. Without the changes, a trimmed block may count as allocated.
  if (changes.status == IoStatus::kOk && changes.parent_version == own.parent_version) {
    end = std::min(end, offset + changes.examined_length);
    excluded = unite_ranges(excluded, changes.allocated, end);
  } else if (changes.status == IoStatus::kDamaged && !own.allocated.empty() &&
             own.allocated.front().begin == offset) {
    end = own.allocated.front().end;  // The changes after the lost blocks are known again.
  } else {
    count_probe("gateway.allocation_without_changes");
  }
  query_parent(
      {offset, end}, std::move(excluded), max_range_count, requester,
      [offset, own = std::move(own), completion = std::move(completion)](IoResult result) mutable {
        result.allocated =
            unite_ranges(own.allocated, result.allocated, offset + result.examined_length);
        completion(std::move(result));
      });
}

void ViewReader::query_parent(Interval range, std::vector<Interval> excluded,
                              std::uint32_t max_range_count, const Requester& requester,
                              Completion completion) {
  const std::vector<Interval> inherited = subtract_ranges({range}, excluded, range.end);
  const Requester wait = start_parent_wait(requester, completion);
  if (inherited.empty()) {
    parents_.complete_later(std::move(completion), {.examined_length = range.end - range.begin});
    return;
  }
  const Interval span{inherited.front().begin, inherited.back().end};
  auto finish = [range, span, excluded = std::move(excluded),
                 completion = std::move(completion)](IoResult result) mutable {
    if (result.status != IoStatus::kOk && span.begin != range.begin) {
      result = {};
    }
    const std::uint64_t end = span.begin + result.examined_length;
    result.allocated = subtract_ranges(result.allocated, excluded, end);
    result.examined_length = (end == span.end ? range.end : end) - range.begin;
    completion(std::move(result));
  };
  if (ParentReader* parent = find_parent()) {
    parent->query_allocation(span, max_range_count, wait, std::move(finish));
  } else {
    parents_.complete_later(std::move(finish), {.status = IoStatus::kNoParent});
  }
}

void ViewReader::fill_blocks(Interval range, Completion completion, bool must_leave_reserve) {
  const Requester wait = start_parent_wait(token_, completion);
  auto handle_data = [this, range, wait, must_leave_reserve,
                      completion = std::move(completion)](IoResult inherited) mutable {
    if (inherited.status != IoStatus::kOk || wait.expired()) {
      completion(std::move(inherited));
      return;
    }
    Buffer data = concatenate_data(inherited);
    volume_.submit_internal_request({.kind = RequestKind::kWrite,
                                     .remaining_range = range,
                                     .remaining_data = std::move(data),
                                     .is_fill = true,
                                     .must_leave_reserve = must_leave_reserve,
                                     .is_prepaid = true,
                                     .requester = wait,
                                     .completion = std::move(completion)});
  };
  if (ParentReader* parent = find_parent()) {
    parent->read_uncached(range, wait, std::move(handle_data));
  } else {
    parents_.complete_later(std::move(handle_data), {.status = IoStatus::kNoParent});
  }
}

}  // namespace catena
