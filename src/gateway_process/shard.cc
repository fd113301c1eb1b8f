#include "gateway_process/shard.h"

#include "base/assign_or_return.h"
#include "base/checksum.h"
#include "base/host_name.h"
#include "node/node_transport.h"
#include "wire/export_name.h"

namespace catena {

std::uint32_t get_shard_index(const std::string& export_name, std::uint32_t shard_count) {
  const std::string name = parse_snapshot_name(parse_export_name(export_name).volume_name).volume;
  return compute_crc32c(to_bytes(name)) % shard_count;
}

Result<std::unique_ptr<Shard>> Shard::create(const NodeConfig& config, std::uint32_t index,
                                             ClientFile& client_file,
                                             const Selector& select_shard) {
  auto shard = std::make_unique<Shard>();
  CATENA_ASSIGN_OR_RETURN(shard->loop, UringLoop::create(config.max_poll_duration));
  CATENA_ASSIGN_OR_RETURN(shard->transport, create_node_transport(*shard->loop, config, index));
  shard->memory_budget = std::make_unique<MemoryBudget>(*shard->loop);
  shard->client_store = client_file.create_store(
      *shard->loop, [index, count = config.gateway.thread_count](const std::string& name) {
        return get_shard_index(name, count) == index;
      });
  shard->gateway = std::make_unique<Gateway>(
      *shard->loop, *shard->transport, *shard->client_store,
      GatewayOptions{
          .node = make_node_id(Role::kGateway, get_number(config.id), index),
          .shard_count = static_cast<std::uint32_t>(config.gateway.thread_count),
          .host = get_host_name(),
          .config_replicas = get_config_nodes(config),
          .credentials_callback =
              [self = shard.get()](const auto& credentials) {
                self->nbd_server->set_credentials(credentials);
              },
          .certificate_expiry_time = find_certificate_expiry(config.credentials),
          .take_refused_identities =
              [self = shard.get()] { return self->nbd_server->take_refused_identities(); }});
  shard->nbd_server = std::make_unique<nbd::Server>(
      *shard->loop, *shard->gateway, *shard->memory_budget, shard->statistics,
      [=](const std::string& name) -> nbd::Server& { return *select_shard(name).nbd_server; });
  shard->nvme_server = std::make_unique<nvme::Server>(
      *shard->loop, *shard->gateway, *shard->memory_budget, shard->statistics,
      [=](const std::string& name) -> nvme::Server& { return *select_shard(name).nvme_server; });
  if (!config.gateway.nbd_tls_address.empty()) {
    const CredentialFiles& files = config.credentials;
    CATENA_RETURN_IF_ERROR(shard->nbd_server->initialize_tls(
        {files.ca_file, files.certificate_file, files.private_key_file}));
  }
  return shard;
}

void Shard::run(std::latch& stopped) {
  loop->run();
  stopped.arrive_and_wait();
  nbd_server.reset();
  nvme_server.reset();
  gateway.reset();
  memory_budget.reset();
  transport.reset();
}

}  // namespace catena
