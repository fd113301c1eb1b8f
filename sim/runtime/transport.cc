#include "sim/runtime/transport.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/copy_bytes.h"

namespace catena::sim {
namespace {

constexpr Duration kMinimumDialInterval = 10ms;
constexpr Duration kMinimumRetransmitDelay = 50ms;
constexpr Duration kMaximumRetransmitDelay = 300ms;
// Linux repeats a lost packet after a few round trips if later ones reveal the loss, and otherwise
// after its retransmission timeout, which doubles with each loss.
constexpr double kFastRetransmitProbability = 0.5;
constexpr Duration kMaximumFastRetransmitDelay = 10ms;
constexpr Duration kRetransmissionTimeout = 200ms;

Buffer concatenate(ByteSpan header, const Buffer& first, const Buffer& second) {
  if (header.empty() && second.empty()) {
    return first;
  }
  Buffer body = Buffer::allocate(header.size() + first.size() + second.size());
  copy_bytes(second.get_bytes(), copy_bytes(first.get_bytes(), copy_bytes(header, body.data())));
  return body;
}

}  // namespace

// One end of a connection.
struct SimulatedTransport::Socket {
  SimulatedTransport* owner = nullptr;  // Null once this end is closed.
  NodeId peer = NodeId::kNone;
  Lane lane = Lane::kControl;
  bool is_accepted = false;
  bool is_established = false;
  std::weak_ptr<Socket> remote;
  std::deque<Message> messages;  // Sent from this end and not yet delivered.
  std::size_t held_count = 0;    // The last messages, which have no arrival time yet.
  Duration backoff_end_time{0};  // Before which it is not dialed.
  int dial_count = 0;
  Duration last_arrival_time{0};
  Duration timeout_time{0};   // Nonzero while messages are held for a retransmission.
  Duration loss_duration{0};  // For which the first held message has been lost again and again.
};

SimulatedTransport::SimulatedTransport(Network& network, SimulatedLoop& loop, NodeId node,
                                       std::string address)
    : network_(network),
      world_(network.get_world()),
      loop_(loop),
      node_(node),
      address_(std::move(address)) {
  if (!address_.empty()) {
    network_.listeners_[address_] = this;
  }
}

void SimulatedTransport::set_address(NodeId peer, std::string_view address) {
  peers_[peer].address = address;
}

SimulatedTransport::Channel& SimulatedTransport::get_channel(NodeId peer, Lane lane) {
  return peers_[peer].channels[std::to_underlying(lane)];
}

void SimulatedTransport::send(NodeId peer, Lane lane, MessageType type, ByteSpan header,
                              const Buffer& first, const Buffer& second) {
  if (is_stopped_) {
    return;
  }
  Message message{node_, peer, lane, type, concatenate(header, first, second)};
  CATENA_CHECK(message.body.size() <= kMaxMessageSize, "size={}", message.body.size());
  loop_.consume_message_cost(message.body.size());
  if (network_.send_observer_) {
    network_.send_observer_(message);
  }
  if (const SocketPointer* socket = open_socket(peer, lane)) {
    (*socket)->messages.push_back(std::move(message));
    ++(*socket)->held_count;
    transmit(*socket);
  }
}

bool SimulatedTransport::connect(NodeId peer, Lane lane) {
  const SocketPointer* socket = open_socket(peer, lane);
  return socket != nullptr && (*socket)->is_established;
}

void SimulatedTransport::reset_connection_backoff(NodeId peer) {
  const Duration time = world_.get_time() + kMinimumDialInterval;
  for (Channel& channel : peers_[peer].channels) {
    channel.backoff.reset();
    channel.next_attempt_time = std::min(channel.next_attempt_time, time);
    if (!channel.sockets.empty() && channel.sockets.front()->backoff_end_time > time) {
      schedule_dial(channel.sockets.front(), time);
    }
  }
}

void SimulatedTransport::disconnect(NodeId peer) {
  for (Channel& channel : peers_[peer].channels) {
    while (!channel.sockets.empty()) {
      close_socket(channel.sockets.back(), false);
    }
  }
}

std::size_t SimulatedTransport::get_queued_bytes(NodeId peer, Lane lane) const {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) {
    return 0;
  }
  std::size_t byte_count = 0;
  for (const SocketPointer& socket : entry->second.channels[std::to_underlying(lane)].sockets) {
    for (std::size_t count = 1; count <= socket->held_count; ++count) {
      byte_count += socket->messages[socket->messages.size() - count].body.size();
    }
  }
  return byte_count;
}

void SimulatedTransport::reset_connections(NodeId peer, Lane lane) {
  for (const SocketPointer& socket : get_channel(peer, lane).sockets) {
    fail_socket(socket, world_.get_time());
  }
}

void SimulatedTransport::stop(bool is_silent) {
  if (std::exchange(is_stopped_, true)) {
    return;
  }
  for (auto& [node, peer] : peers_) {
    for (Channel& channel : peer.channels) {
      while (!channel.sockets.empty()) {
        close_socket(channel.sockets.back(), is_silent);
      }
    }
  }
  const auto listener = network_.listeners_.find(address_);
  if (listener != network_.listeners_.end() && listener->second == this) {
    listener->second = nullptr;
    if (!is_silent) {
      network_.listeners_.erase(listener);
    }
  }
}

const SimulatedTransport::SocketPointer* SimulatedTransport::open_socket(NodeId peer, Lane lane) {
  Channel& channel = get_channel(peer, lane);
  if (channel.sockets.empty()) {
    if (is_stopped_ || peers_[peer].address.empty()) {
      return nullptr;
    }
    schedule_dial(add_socket(peer, lane, false), channel.next_attempt_time);
  }
  return &channel.sockets.front();
}

// Replaces an earlier schedule of `socket`.
void SimulatedTransport::schedule_dial(const SocketPointer& socket, Duration earliest_time) {
  Duration time = std::max(world_.get_time(), earliest_time) + network_.draw_latency();
  if (const Duration delay = network_.options_.maximum_handshake_delay; delay > 0ns) {
    time += world_.get_random().draw_duration(0ns, delay);
  }
  Channel& channel = get_channel(socket->peer, socket->lane);
  channel.next_attempt_time = time + channel.backoff.take_delay(loop_.get_random());
  socket->backoff_end_time = earliest_time;
  loop_.post(time, [this, socket, time, number = ++socket->dial_count] {
    if (number == socket->dial_count) {
      attempt_connection(socket, time + network_.options_.connection_timeout);
    }
  });
}

SimulatedTransport::SocketPointer SimulatedTransport::add_socket(NodeId peer, Lane lane,
                                                                 bool is_accepted) {
  auto socket = std::make_shared<Socket>();
  socket->owner = this;
  socket->peer = peer;
  socket->lane = lane;
  socket->is_accepted = is_accepted;
  get_channel(peer, lane).sockets.push_back(socket);
  loop_.consume_processor(loop_.get_costs().connection);
  return socket;
}

void SimulatedTransport::attempt_connection(const SocketPointer& socket, Duration deadline) {
  if (socket->owner == nullptr) {
    return;
  }
  const Duration now = world_.get_time();
  const auto entry = network_.listeners_.find(peers_[socket->peer].address);
  // A real server listens only once it has opened its store and can handle messages.
  const bool is_refused = entry == network_.listeners_.end() ||
                          (entry->second != nullptr && entry->second->handler_ == nullptr);
  SimulatedTransport* listener = is_refused ? nullptr : entry->second;
  const bool is_silent = network_.is_blocked(node_, socket->peer) ||
                         network_.is_blocked(socket->peer, node_) ||
                         (!is_refused && (listener == nullptr || listener->loop_.is_paused()));
  if (is_silent && now < deadline) {
    const Duration delay =
        world_.get_random().draw_duration(kMinimumRetransmitDelay, kMaximumRetransmitDelay);
    loop_.post(now + delay, [this, socket, deadline] { attempt_connection(socket, deadline); });
    return;
  }
  // A listener with another node id fails authentication.
  if (is_silent || listener == nullptr || listener->node_ != socket->peer) {
    fail_socket(socket, now + network_.draw_latency());
    return;
  }
  listener->accept_connection(socket);
  Channel& channel = get_channel(socket->peer, socket->lane);
  channel.backoff.reset();
  channel.next_attempt_time = 0ns;
  socket->is_established = true;
  transmit(socket);
}

void SimulatedTransport::accept_connection(const SocketPointer& remote) {
  const NodeId peer = remote->owner->node_;
  std::vector<SocketPointer>& sockets = get_channel(peer, remote->lane).sockets;
  const SocketPointer socket = add_socket(peer, remote->lane, true);
  socket->is_established = true;
  socket->remote = remote;
  remote->remote = socket;
  // The peer connects again only after losing its earlier connection, which is no longer used for
  // sending but may still deliver messages.
  if (sockets.front()->is_accepted) {
    std::swap(sockets.front(), sockets.back());
  }
}

void SimulatedTransport::transmit(const SocketPointer& socket) {
  if (!socket->is_established || socket->timeout_time != 0ns) {
    return;
  }
  const Duration now = world_.get_time();
  if (network_.is_blocked(node_, socket->peer)) {
    socket->timeout_time = now + network_.options_.connection_timeout;
    retransmit(socket);
    return;
  }
  const SocketPointer remote = socket->remote.lock();
  if (remote == nullptr || remote->owner == nullptr) {
    socket->messages.clear();
    socket->held_count = 0;
    return;
  }
  for (; socket->held_count > 0; --socket->held_count) {
    std::optional<Duration> link_delay = 0ns;
    if (network_.link_model_ != nullptr) {
      const Message& message = socket->messages[socket->messages.size() - socket->held_count];
      link_delay = network_.link_model_->transmit_message(node_, socket->peer, message.body.size());
    }
    if (!link_delay) {
      retransmit_lost_message(socket);
      return;
    }
    socket->loss_duration = 0ns;
    socket->last_arrival_time = std::max(
        socket->last_arrival_time, loop_.get_world_time() + *link_delay + network_.draw_latency());
    remote->owner->loop_.post(socket->last_arrival_time, [socket] { deliver(*socket); });
  }
}

void SimulatedTransport::retransmit_lost_message(const SocketPointer& socket) {
  Random& random = world_.get_random();
  const Duration delay =
      socket->loss_duration == 0ns && random.draw_chance(kFastRetransmitProbability)
          ? random.draw_duration(1ms, kMaximumFastRetransmitDelay)
          : kRetransmissionTimeout + socket->loss_duration;
  socket->loss_duration += delay;
  socket->timeout_time = world_.get_time() + delay;
  if (socket->loss_duration > network_.options_.connection_timeout) {
    fail_socket(socket, socket->timeout_time);
    return;
  }
  world_.get_loop().post(socket->timeout_time, [socket] {
    if (socket->owner != nullptr) {
      socket->timeout_time = 0ns;
      socket->owner->transmit(socket);
    }
  });
}

void SimulatedTransport::retransmit(const SocketPointer& socket) {
  const Duration delay =
      world_.get_random().draw_duration(kMinimumRetransmitDelay, kMaximumRetransmitDelay);
  world_.get_loop().post(world_.get_time() + delay, [socket] {
    SimulatedTransport* owner = socket->owner;
    if (owner == nullptr) {
      return;
    }
    if (!owner->network_.is_blocked(owner->node_, socket->peer)) {
      socket->timeout_time = 0ns;
      owner->transmit(socket);
    } else if (owner->world_.get_time() < socket->timeout_time) {
      owner->retransmit(socket);
    } else {
      owner->fail_socket(socket, socket->timeout_time);
    }
  });
}

void SimulatedTransport::deliver(Socket& sender) {
  const SocketPointer receiver = sender.remote.lock();
  if (receiver == nullptr || receiver->owner == nullptr ||
      sender.messages.size() == sender.held_count) {
    return;
  }
  Message message = std::move(sender.messages.front());
  sender.messages.pop_front();
  const SimulatedTransport& transport = *receiver->owner;
  transport.loop_.consume_message_cost(message.body.size());
  if (transport.network_.delivery_observer_) {
    transport.network_.delivery_observer_(message);
  }
  if (transport.handler_ != nullptr) {
    transport.handler_->handle_message(message.sender, message.lane, message.type,
                                       std::move(message.body));
  }
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the caller's pointer may be the erased one.
void SimulatedTransport::close_socket(SocketPointer socket, bool is_silent) {
  std::erase(get_channel(socket->peer, socket->lane).sockets, socket);
  socket->owner = nullptr;
  // A prefix of the transmitted messages still arrives.
  Random& random = world_.get_random();
  socket->messages.resize(random.draw_between(0, socket->messages.size() - socket->held_count));
  socket->held_count = 0;

  const SocketPointer remote = socket->remote.lock();
  if (remote == nullptr || remote->owner == nullptr) {
    return;
  }
  const Duration timeout = network_.options_.connection_timeout;
  const Duration delay = is_silent || network_.is_blocked(node_, socket->peer)
                             ? random.draw_duration(timeout / 2, timeout)
                             : network_.draw_latency();
  remote->owner->fail_socket(remote,
                             std::max(socket->last_arrival_time, world_.get_time() + delay));
}

void SimulatedTransport::fail_socket(const SocketPointer& socket, Duration world_time) {
  loop_.post(world_time, [socket] {
    SimulatedTransport* owner = socket->owner;
    if (owner == nullptr) {
      return;
    }
    owner->close_socket(socket, false);
    if (owner->handler_ != nullptr) {
      owner->handler_->handle_connection_closed(socket->peer, socket->lane);
    }
  });
}

}  // namespace catena::sim
