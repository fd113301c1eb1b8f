#include "bench/temporary_exports.h"

#include "base/assign_or_return.h"

namespace catena::bench {
namespace {

constexpr const char* kHostName = "catena-bench";

}  // namespace

TemporaryExports::~TemporaryExports() {
  for (const std::string& name : volume_names_) {
    if (const Status status = delete_export(name); !status) {
      fmt::print(stderr, "warning: run `catena nvme delete {} {}`: {}\n", name, kHostName,
                 status.error().message);
    }
  }
}

Status TemporaryExports::add_export(VolumeTarget& target) {
  CATENA_RETURN_IF_ERROR(delete_export(target.name));
  admin::Request request;
  request.mutable_create_nvme_export()->set_name(target.name);
  request.mutable_create_nvme_export()->set_host(kHostName);
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client_.call(request));
  volume_names_.push_back(target.name);
  target.export_name = response.nvme_export().subsystem_nqn();
  return {};
}

Status TemporaryExports::delete_export(const std::string& volume_name) {
  admin::Request request;
  request.mutable_delete_nvme_export()->set_name(volume_name);
  request.mutable_delete_nvme_export()->set_host(kHostName);
  CATENA_RETURN_IF_ERROR(client_.call(request));
  return {};
}

}  // namespace catena::bench
