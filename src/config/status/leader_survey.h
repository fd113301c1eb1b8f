#pragma once

#include <optional>

#include "config/status/problem.h"
#include "config/status/zone_view.h"

// For about a second after its election, a leader has not heard every server. It must then report
// their replicas as neither reachable nor missing.
namespace catena::config {

// Returns a notice while the leader waits for the first reports, and that is not overdue.
std::optional<Problem> find_survey_problem(const ZoneView& zone);

// Returns whether the volume has a member of which that holds.
bool awaits_member_report(const ZoneView& zone, const VolumeState& volume);

// Returns whether the leader's wait for a majority of the servers is overdue. It changes no chain.
bool awaits_server_majority(const ZoneView& zone);

// During the survey, counts the servers and the volumes that are not known to be healthy as
// unknown.
void mark_unknown_health(const ZoneView& zone, admin::ClusterStatus& status);

}  // namespace catena::config
