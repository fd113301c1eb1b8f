#pragma once

#include <cstdint>
#include <latch>
#include <memory>

#include "gateway/gateway.h"
#include "gateway_process/client_file.h"
#include "io/socket_transport.h"
#include "io/uring_loop.h"
#include "nbd/server.h"
#include "nvme/server.h"
#include "settings/node_config.h"

namespace catena {

std::uint32_t get_shard_index(const std::string& export_name, std::uint32_t shard_count);

// What one thread of a gateway owns. Each volume belongs to one shard.
struct Shard {
  // Returns the shard that serves an export name.
  using Selector = std::function<Shard&(const std::string& export_name)>;

  static Result<std::unique_ptr<Shard>> create(const NodeConfig& config, std::uint32_t index,
                                               ClientFile& client_file,
                                               const Selector& select_shard);

  // Runs the loop until it is stopped. Once every shard has arrived at `stopped`, so that none
  // refers to another, closes the connections on the thread that owns them.
  void run(std::latch& stopped);

  std::unique_ptr<UringLoop> loop;
  std::unique_ptr<SocketTransport> transport;
  std::unique_ptr<MemoryBudget> memory_budget;  // Abandoned requests in `gateway` refer to it.
  std::unique_ptr<ClientStore> client_store;
  std::unique_ptr<Gateway> gateway;
  FrontEndStatistics statistics;
  std::unique_ptr<nbd::Server> nbd_server;
  std::unique_ptr<nvme::Server> nvme_server;
};

}  // namespace catena
