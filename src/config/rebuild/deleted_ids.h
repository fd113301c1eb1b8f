#pragma once

#include <map>
#include <vector>

#include "base/interval_set.h"
#include "config/catalog/catalog.h"

// Lets a rebuild know every deletion, however old: a removed server or an old disk may return with
// a replica at any time. The deleted ids form about one range for each live volume at most, so the
// servers can store all of them together.

namespace catena::config {

// Divides the ranges of deleted ids among the servers of `state`, with three servers for each
// range. A share omits its highest ranges beyond a size limit, and has no term.
std::map<NodeId, proto::DeletedIdShare> make_deleted_id_shares(const MetadataState& state);

// Makes the ids in the share of a server that a rebuild has missed tracked, except those that have
// a record. The server's next share replaces this one.
void track_missed_deletions(Catalog& catalog, const proto::DeletedIdShare& share);

// In ascending order.
std::vector<Interval> list_deleted_ranges(const proto::DeletedIdShare& share);

}  // namespace catena::config
