#include "gateway/view_reader.h"

#include <algorithm>

#include "base/block.h"
#include "base/probe.h"
#include "gateway/parent_reader.h"
#include "gateway/volume_client.h"
#include "wire/snapshot_loss.h"

namespace catena {
namespace {

// Appends the bytes of `source` in `range`, which counts from the start of its first buffer.
void append_data(const IoResult& source, Interval range, IoResult& destination) {
  std::uint64_t offset = 0;
  for (const Buffer& buffer : source.data) {
    const std::uint64_t begin = std::max(range.begin, offset);
    const std::uint64_t end = std::min(range.end, offset + buffer.size());
    if (begin < end) {
      destination.data.push_back(buffer.slice(begin - offset, end - begin));
    }
    offset += buffer.size();
  }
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

ViewReader::ViewReader(ParentReaders& parents, VolumeClient& volume, View view, Sender sender)
    : parents_(parents), volume_(volume), view_(view), sender_(std::move(sender)) {
  volume_.add_reference();
  find_parent();  // The config service may be down by the time of the first inherited read.
}

ViewReader::~ViewReader() { volume_.remove_reference(); }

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
  request.completion =
      lifetime_.guard([this, completion = std::move(completion)](IoResult result) mutable {
        // The record is at least as new as the epoch that has answered.
        if (view_.snapshot_id != 0 &&
            is_snapshot_lost(volume_.get_record(), view_.snapshot_id, view_.snapshot_index)) {
          count_probe("gateway.lost_snapshot_refused");
          result = {.status = IoStatus::kDamaged,
                    .cause = "a salvage has lost writes of the snapshot that holds this range"};
        }
        completion(std::move(result));
      });
  sender_(std::move(request));
}

ViewReader::Completion ViewReader::track_parent_wait(Completion completion) {
  const VolumeId id = view_.snapshot_id != 0 ? view_.snapshot_id : volume_.get_spec().id();
  return
      [wait = volume_.track_wait(id), completion = std::move(completion)](IoResult result) mutable {
        wait = nullptr;
        completion(std::move(result));
      };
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

void ViewReader::read(Interval range, Completion completion) {
  const auto attempt = [this, range](Completion finish) {
    send_request({.kind = RequestKind::kRead, .remaining_range = range},
                 [this, range, finish = std::move(finish)](IoResult own) mutable {
                   add_inherited_data(range, std::move(own), std::move(finish));
                 });
  };
  run_attempts(attempt, std::move(completion));
}

void ViewReader::add_inherited_data(Interval range, IoResult own, Completion completion) {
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
  completion = track_parent_wait(std::move(completion));
  const std::vector<Interval> inherited = own.inherited.get_intervals();
  const auto parts = std::make_shared<std::vector<IoResult>>(inherited.size());
  const auto join = join_completions(
      inherited.size(),
      lifetime_.guard([range, parts, own = std::move(own),
                       completion = std::move(completion)](IoResult result) mutable {
        std::uint64_t offset = range.begin;
        for (std::size_t index = 0; index < parts->size(); ++index) {
          const Interval part = own.inherited.get_intervals()[index];
          append_data(own, {offset - range.begin, part.begin - range.begin}, result);
          append_data((*parts)[index], {0, part.end - part.begin}, result);
          offset = part.end;
        }
        append_data(own, {offset - range.begin, range.end - range.begin}, result);
        completion(std::move(result));
      }));
  for (std::size_t index = 0; index < inherited.size(); ++index) {
    parent->read(inherited[index], [parts, index, join](IoResult part) {
      (*parts)[index].data.swap(part.data);
      join(std::move(part));
    });
  }
}

void ViewReader::query_changes(std::uint64_t since_snapshot_id, Interval range,
                               std::uint32_t max_range_count, Completion completion) {
  send_request({.kind = RequestKind::kQueryChanges,
                .remaining_range = range,
                .max_range_count = max_range_count,
                .view = {.since_snapshot_id = since_snapshot_id}},
               std::move(completion));
}

// The changes are asked first. A block that is written in between then counts as the parent's or as
// allocated, and never as a hole that it was at no time.
void ViewReader::query_allocation(Interval range, std::uint32_t max_range_count,
                                  Completion completion) {
  const auto query_own_blocks = [this, range, max_range_count](IoResult changes,
                                                               Completion finish) {
    // A damaged map hides which blocks are written. Their reads wait for the repair, or fail.
    if (changes.status == IoStatus::kDamaged) {
      finish({.allocated = {range}, .examined_length = range.end - range.begin});
      return;
    }
    if (changes.status != IoStatus::kOk) {
      finish(std::move(changes));
      return;
    }
    send_request({.kind = RequestKind::kQueryAllocation,
                  .remaining_range = range,
                  .max_range_count = max_range_count},
                 [this, range, max_range_count, changes = std::move(changes),
                  finish = std::move(finish)](IoResult own) mutable {
                   add_inherited_allocation(range.begin, max_range_count, std::move(changes),
                                            std::move(own), std::move(finish));
                 });
  };
  const auto attempt = [this, range, max_range_count, query_own_blocks](Completion finish) {
    query_changes(0, range, max_range_count,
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
                                          IoResult changes, IoResult own, Completion completion) {
  if (own.status != IoStatus::kOk || !changes.has_parent) {
    completion(std::move(own));
    return;
  }
  ParentReader* parent = find_parent();
  if (parent == nullptr) {
    completion({.status = IoStatus::kNoParent});
    return;
  }
  completion = track_parent_wait(std::move(completion));
  const Interval range{offset, offset + std::min(own.examined_length, changes.examined_length)};
  parent->query_allocation(
      range, max_range_count,
      lifetime_.guard([offset, changes = std::move(changes), own = std::move(own),
                       completion = std::move(completion)](IoResult result) mutable {
        const std::uint64_t end = offset + result.examined_length;
        result.allocated = unite_ranges(
            own.allocated, subtract_ranges(result.allocated, changes.allocated, end), end);
        completion(std::move(result));
      }));
}

void ViewReader::fill_blocks(Interval range, Completion completion) {
  completion = track_parent_wait(std::move(completion));
  const auto send_fill = [this, range](const IoResult& inherited, Completion finish) {
    Buffer data = concatenate_data(inherited);
    volume_.submit_internal_request({.kind = RequestKind::kWrite,
                                     .remaining_range = range,
                                     .remaining_data = std::move(data),
                                     .is_fill = true,
                                     .is_prepaid = true,
                                     .completion = lifetime_.guard(std::move(finish))});
  };
  auto handle_data =
      lifetime_.guard([send_fill, completion = std::move(completion)](IoResult inherited) mutable {
        if (inherited.status == IoStatus::kOk) {
          send_fill(inherited, std::move(completion));
        } else {
          completion(std::move(inherited));
        }
      });
  if (ParentReader* parent = find_parent()) {
    parent->read_uncached(range, std::move(handle_data));
  } else {
    parents_.complete_later(std::move(handle_data), {.status = IoStatus::kNoParent});
  }
}

}  // namespace catena
