#include <absl/strings/str_replace.h>

#include <cstdio>
#include <memory>
#include <optional>

#include "base/assign_or_return.h"
#include "base/program_output.h"
#include "cli/commands.h"
#include "cli/volume_access.h"
#include "command/command.h"
#include "settings/socket_link.h"
#include "wire/export_name.h"

namespace catena {
namespace {

using Json = nlohmann::ordered_json;

using LibvirtVersion = std::pair<unsigned, unsigned>;  // Major and minor.

// An earlier libvirt ignores <reconnect>, so a restart of the gateway pauses the domain.
constexpr LibvirtVersion kMinDiskElementVersion{9, 2};

struct QemuOptions {
  std::string volume;
  std::string gateway;
  std::string tls_directory;
  std::string psk_identity;
  std::optional<LibvirtVersion> libvirt_version;
  bool is_libvirt = false;
  bool is_json = false;
};

Result<LibvirtVersion> parse_libvirt_version(std::string_view text) {
  LibvirtVersion version;
  if (std::sscanf(std::string(text).c_str(), "%4u.%4u", &version.first, &version.second) != 2) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a version such as 9.2", text);
  }
  return version;
}

// Returns 0.0 if this host has no libvirt.
LibvirtVersion detect_libvirt_version() {
  return parse_libvirt_version(read_program_output("virsh --version 2>/dev/null"))
      .value_or(LibvirtVersion());
}

std::string escape_xml(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"'", "&apos;"}});
}

Json make_tls_object(const std::string& id, const QemuOptions& options) {
  Json object = {{"qom-type", options.psk_identity.empty() ? "tls-creds-x509" : "tls-creds-psk"},
                 {"id", id},
                 {"endpoint", "client"},
                 {"dir", std::filesystem::absolute(options.tls_directory)}};
  if (!options.psk_identity.empty()) {
    object["username"] = options.psk_identity;
  }
  return object;
}

std::vector<std::string> make_qemu_arguments(const admin::VolumeInfo& volume,
                                             const std::string& export_name,
                                             const NbdServer& server, const QemuOptions& options) {
  const std::string node_name = fmt::format("catena{}", volume.id());
  Json block_device = make_nbd_options(server, export_name, kReconnectDelaySeconds);
  block_device.update(
      {{"open-timeout", kOpenTimeoutSeconds}, {"node-name", node_name}, {"discard", "unmap"}});
  if (volume.read_only()) {
    block_device["read-only"] = true;
  }
  std::vector<std::string> arguments;
  if (!options.tls_directory.empty()) {
    block_device["tls-creds"] = node_name + "-tls";
    block_device["tls-hostname"] = kTlsSocketHostName;
    arguments = {"-object", make_tls_object(node_name + "-tls", options).dump()};
  }
  // On an error, such as a full cluster, the machine pauses and the guest sees nothing.
  arguments.insert(arguments.end(),
                   {"-blockdev", block_device.dump(), "-device",
                    fmt::format("virtio-blk-pci,drive={},physical_block_size=4096,werror=stop,"
                                "rerror=stop",
                                node_name)});
  return arguments;
}

void print_disk_element(const admin::VolumeInfo& volume, const std::string& export_name,
                        const NbdServer& server, const QemuOptions& options) {
  const bool has_tls = !options.tls_directory.empty();
  if (has_tls) {
    fmt::print(
        "<!-- For the next element, set nbd_tls_x509_cert_dir in the host's qemu.conf to the "
        "directory of the certificate. -->\n");
  }
  const std::string tls = fmt::format(" tls='yes' tlsHostname='{}'", kTlsSocketHostName);
  const std::string host =
      server.socket_path.empty()
          ? fmt::format("name='{}' port='{}'", escape_xml(server.host), server.port)
          : fmt::format("transport='unix' socket='{}'", escape_xml(server.socket_path));
  fmt::print(R"(<!-- For <devices>, with libvirt 9.2 or later. -->
<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'{}>
    <host {}/>
    <reconnect delay='{}'/>
  </source>
  <blockio logical_block_size='512' physical_block_size='4096'/>
  <target dev='vda' bus='virtio'/>{}
</disk>
)",
             escape_xml(export_name), has_tls ? tls : "", host, kReconnectDelaySeconds,
             volume.read_only() ? "\n  <readonly/>" : "");
}

void print_commandline_element(std::vector<std::string> arguments) {
  // libvirt does not know this device, and allocates PCI slots from the lowest.
  arguments.back() += ",addr=0x10";
  fmt::print(
      "<!-- For <domain>, with any libvirt. Give each further disk another addr. -->\n"
      "<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>\n");
  for (const std::string& argument : arguments) {
    fmt::print("  <qemu:arg value='{}'/>\n", escape_xml(argument));
  }
  fmt::print("</qemu:commandline>\n");
}

Result<NbdServer> find_server(const ClusterConfig& cluster, const QemuOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const GatewayEndpoint gateway, find_gateway(cluster, options.gateway));
  // A live migration starts the target with the arguments of the source.
  const std::filesystem::path& socket =
      gateway.nbd_socket_link.empty() ? gateway.nbd_socket : gateway.nbd_socket_link;
  if (options.tls_directory.empty()) {
    return socket.empty() ? get_local_server(gateway) : NbdServer{.socket_path = socket};
  }
  if (gateway.nbd_tls_address.empty() || socket.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} has no {}", gateway.id,
                      gateway.nbd_tls_address.empty() ? "nbd_tls_address" : "nbd_socket");
  }
  return NbdServer{.socket_path = get_tls_socket_path(socket)};
}

Status print_attachment(const ClusterConfig& cluster, const QemuOptions& options) {
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const admin::VolumeInfo volume, get_volume(client, options.volume));
  CATENA_ASSIGN_OR_RETURN(const NbdServer server, find_server(cluster, options));
  if (volume.has_owner()) {
    fmt::print(stderr,
               "warning: volume '{}' is owned by {}, so a machine with these arguments can write "
               "only as the target of its migration, or if it starts after that client has ended\n",
               volume.name(), volume.owner().description());
  }
  const std::string export_name = format_export_name(volume.name(), volume.id());
  const std::vector<std::string> arguments =
      make_qemu_arguments(volume, export_name, server, options);
  if (options.is_json) {
    fmt::print("{}\n", Json(arguments).dump());
  } else if (options.is_libvirt) {
    const LibvirtVersion version =
        options.libvirt_version ? *options.libvirt_version : detect_libvirt_version();
    // A <disk> element cannot name a pre-shared key.
    if (options.psk_identity.empty() && version >= kMinDiskElementVersion) {
      print_disk_element(volume, export_name, server, options);
      fmt::print("<!-- Use only one of these two elements. -->\n");
    }
    print_commandline_element(arguments);
  } else {
    for (std::size_t index = 0; index < arguments.size(); index += 2) {
      fmt::print("{} {}{}\n", arguments[index], quote_for_shell(arguments[index + 1]),
                 index + 2 < arguments.size() ? " \\" : "");
    }
  }
  return {};
}

}  // namespace

void add_qemu_command(CLI::App& program) {
  const auto options = std::make_shared<QemuOptions>();
  CLI::App& command = *get_command_group(program, "volume", "")
                           .add_subcommand("qemu-args", "Print QEMU arguments or libvirt XML");
  command.add_option("NAME", options->volume, "The volume")->required();
  command.add_option("--gateway", options->gateway, "Default: the gateway on this host")
      ->type_name("NODE_ID");
  CLI::Option* tls_directory =
      command
          .add_option("--tls-dir", options->tls_directory,
                      "Connect over TLS with the certificate or keys.psk in this directory")
          ->type_name("DIR");
  command.add_option("--psk-identity", options->psk_identity, "Use this entry of keys.psk")
      ->needs(tls_directory);
  command.add_flag("--local")
      ->description("Has no effect: --tls-dir always uses the TLS socket of the host")
      ->needs(tls_directory);
  command.add_flag("--libvirt", options->is_libvirt, "Print libvirt XML")
      ->excludes(command.add_flag("--json", options->is_json, "Print a JSON list of arguments"));
  add_parsed_option(
      command, "--libvirt-version", parse_libvirt_version,
      [options](LibvirtVersion version) { options->libvirt_version = version; },
      "The lowest on the machine's hosts; default: that of virsh on this host")
      ->type_name("VERSION")
      ->needs("--libvirt");
  set_cluster_action(command, [options](const ClusterConfig& cluster) {
    return print_attachment(cluster, *options);
  });
}

}  // namespace catena
