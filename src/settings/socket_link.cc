#include "settings/socket_link.h"

#include "base/file.h"

namespace catena {

Status create_socket_link(const GatewaySettings& gateway) {
  const std::filesystem::path& link = gateway.nbd_socket_link;
  const std::filesystem::path target = gateway.nbd_socket;
  std::error_code error;
  if (link.empty() || target.empty() || read_symlink(link, error) == target) {
    return {};
  }
  if (!error) {
    remove(link, error);
  }
  create_symlink(target, link, error);
  if (error) {
    return make_file_error("create the link", link, error.value());
  }
  return {};
}

}  // namespace catena
