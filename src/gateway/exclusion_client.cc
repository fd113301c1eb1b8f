#include "gateway/exclusion_client.h"

#include "base/probe.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr Duration kNoticeLifetime = 10s;  // The servers refuse the requests after the closure.
// A member that only the leader cannot hear stays for as long as the chain makes progress.
constexpr Duration kUnconfirmedStallAge = 300ms;

}  // namespace

void ExclusionClient::handle_notice(proto::ExclusionNotice notice) {
  notice_ = std::move(notice);
  monitor_.get_peers().suspend_repeats();
  expiry_timer_.start(kNoticeLifetime, [this] { notice_.Clear(); });
}

bool ExclusionClient::try_request_change(const proto::Volume& volume, Duration age,
                                         Epoch& requested_epoch) {
  if (requested_epoch >= notice_.epoch()) {
    return false;
  }
  const NodeId survivor = find_first_survivor(notice_, volume);
  const auto is_lost = [&](const proto::Member& member) {
    return is_excluded(notice_, member.server()) &&
           (notice_.is_confirmed() || age >= kUnconfirmedStallAge ||
            monitor_.is_unreachable(NodeId{member.server()}));
  };
  if (survivor == NodeId::kNone || std::ranges::none_of(volume.members(), is_lost)) {
    return false;
  }
  count_probe("gateway.exclusion_change_requested");
  requested_epoch = notice_.epoch();
  const ExclusionRequest request{volume.spec().id(), volume.epoch(), notice_.epoch()};
  transport_.send(survivor, Lane::kData, MessageType::kExclusionRequest, get_object_bytes(request));
  return true;
}

bool ExclusionClient::is_member_lost(const proto::Volume& volume, NodeId server) const {
  return notice_.is_confirmed() && volume.epoch() < notice_.epoch() &&
         is_excluded(notice_, std::to_underlying(server));
}

}  // namespace catena
