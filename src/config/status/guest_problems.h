#pragma once

#include <vector>

#include "config/status/problem.h"

namespace catena::config {

// Returns the errors, stalls and latency that guests experience, and the problems of gateways.
std::vector<Problem> list_guest_problems(const ZoneView& zone);
// Returns why the I/O of `volume` is slow or fails, most severe first.
std::vector<Problem> explain_guest_io(const ZoneView& zone, const VolumeState& volume);

// Returns the kind of the problem for which the volume's guest waits or gets errors, if any.
std::string_view find_io_problem(const ZoneView& zone, const VolumeState& volume);

}  // namespace catena::config
