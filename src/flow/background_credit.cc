#include "flow/background_credit.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr Duration kProbeTimeout = 250ms;
constexpr Duration kReceiverCreditLifetime = 500ms;

}  // namespace

BackgroundCredit::BackgroundCredit(EventLoop& loop, Transport& transport,
                                   CreditController& controller, Callback on_release)
    : loop_(loop),
      transport_(transport),
      controller_(controller),
      window_(loop, std::move(on_release)) {}

std::uint64_t BackgroundCredit::get_size(NodeId receiver) const {
  const TimePoint now = loop_.get_time();
  const auto entry = receiver_credits_.find(receiver);
  const bool is_known = entry != receiver_credits_.end() && now < entry->second.expiry_time;
  return std::min(controller_.get_background_credit(now),
                  is_known ? entry->second.size : kMinFlowCredit);
}

bool BackgroundCredit::is_open(NodeId receiver) const {
  return window_.get_cost() < controller_.get_background_credit(loop_.get_time()) &&
         window_.get_cost(receiver) < get_size(receiver);
}

void BackgroundCredit::record_reply(NodeId receiver, double cost) {
  controller_.record_background_work(loop_.get_time());
  proto::BackfillProbe probe;
  probe.set_id(window_.add_message(receiver, static_cast<std::uint64_t>(cost), kProbeTimeout));
  send_protobuf(transport_, receiver, Lane::kBulk, MessageType::kBackfillProbe, probe);
}

void BackgroundCredit::answer_probe(NodeId sender, proto::BackfillProbe probe) {
  const TimePoint now = loop_.get_time();
  controller_.record_background_work(now);
  probe.set_credit_bytes(controller_.get_background_credit(now));
  send_protobuf(transport_, sender, Lane::kBulk, MessageType::kBackfillProbeReply, probe);
}

void BackgroundCredit::handle_probe_reply(NodeId sender, const proto::BackfillProbe& reply) {
  receiver_credits_[sender] = {reply.credit_bytes(), loop_.get_time() + kReceiverCreditLifetime};
  window_.remove_message(reply.id());
}

}  // namespace catena
