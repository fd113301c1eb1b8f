#pragma once

#include <future>
#include <memory>
#include <thread>
#include <vector>

#include "base/background_thread.h"
#include "node/node_transport.h"

namespace catena {

// A prototype that runs the sockets and TLS of a storage server on a second thread. Calls and
// messages cross in one batch per loop iteration. It reports no queue length or connection state,
// so it is fit only for measurements without faults.
class ThreadedTransport final : public SocketTransport, private TransportHandler {
 public:
  ThreadedTransport(UringLoop& loop, const NodeConfig& config)
      : loop_(loop),
        network_loop_(UringLoop::create(config.max_poll_duration).value()),
        transport_(create_node_transport(*network_loop_, config).value()) {
    transport_->set_handler(this);
    thread_ = start_background_thread([this] {
      network_loop_->run();
      transport_.reset();
      network_loop_.reset();
    });
  }
  ~ThreadedTransport() override { network_loop_->stop(); }

  std::string get_listen_address() const override { return transport_->get_listen_address(); }
  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  void set_address(NodeId peer, std::string_view address) override {
    post_call([=, this, copy = std::string(address)] { transport_->set_address(peer, copy); });
  }
  void send(NodeId peer, Lane lane, MessageType type, ByteSpan header, const Buffer& first,
            const Buffer& second) override {
    post_call([=, this, copy = Buffer::copy_from(header)] {
      transport_->send(peer, lane, type, copy.get_bytes(), first, second);
    });
  }
  bool connect(NodeId peer, Lane lane) override {
    post_call([=, this] { transport_->connect(peer, lane); });
    return true;
  }
  void disconnect(NodeId peer) override {
    post_call([=, this] { transport_->disconnect(peer); });
  }
  std::size_t get_queued_bytes(NodeId, Lane) const override { return 0; }

 private:
  static void add_to_batch(UringLoop& source, UringLoop& destination, std::vector<Callback>& batch,
                           Callback callback) {
    batch.push_back(std::move(callback));
    if (batch.size() == 1) {
      source.defer([&destination, &batch] {
        destination.post([callbacks = std::exchange(batch, {})]() mutable {
          for (Callback& callback : callbacks) {
            callback();
          }
        });
      });
    }
  }
  void post_call(Callback call) { add_to_batch(loop_, *network_loop_, calls_, std::move(call)); }

  void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) override {
    add_to_batch(*network_loop_, loop_, events_, [=, this, body = std::move(body)]() mutable {
      if (handler_ != nullptr) {
        handler_->handle_message(sender, lane, type, std::move(body));
      }
    });
  }
  void handle_connection_closed(NodeId peer, Lane lane) override {
    add_to_batch(*network_loop_, loop_, events_, [=, this] {
      if (handler_ != nullptr) {
        handler_->handle_connection_closed(peer, lane);
      }
    });
  }

  UringLoop& loop_;
  std::unique_ptr<UringLoop> network_loop_;
  std::unique_ptr<SocketTransport> transport_;
  TransportHandler* handler_ = nullptr;
  std::vector<Callback> calls_;
  std::vector<Callback> events_;
  std::jthread thread_;
};

}  // namespace catena
