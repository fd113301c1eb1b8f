// What status and `catena volume explain` say about full servers.
#pragma once

#include <optional>
#include <vector>

#include "recovery/zone.h"

namespace catena::recovery {

// See RecoveryScheduler.
std::optional<Advice> find_space_problem(const Zone& zone, const Volume& volume);
std::vector<Advice> list_space_problems(const Zone& zone, std::size_t max_count);

}  // namespace catena::recovery
