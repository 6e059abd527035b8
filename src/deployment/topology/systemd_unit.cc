#include "deployment/topology/systemd_unit.h"

#include <fmt/format.h>

namespace keylease::deployment {

std::string GetUnitFileName(const v1::NodeDescription& node) {
  return fmt::format("keylease-{}.service", node.name());
}

std::string FormatSystemdUnit(const v1::NodeDescription& node,
                              const std::filesystem::path& data_directory) {
  return fmt::format(R"([Unit]
Description=Keylease {role} {name}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={data}
StartLimitIntervalSec=0

[Service]
User=keylease
ExecStartPre=+install --directory --owner=keylease --group=keylease --mode=0700 {data}
ExecStart=keyleased {role} --config /etc/keylease/{name}/config.json
Restart=always
RestartSec=1
KillMode=mixed
OOMPolicy=continue
LimitNOFILE=524288
LimitNICE=-10
TasksMax=infinity
NoNewPrivileges=yes
PrivateDevices=yes
PrivateTmp=yes
ProtectSystem=strict
ReadWritePaths=-{data}

[Install]
WantedBy=multi-user.target
)",
                     fmt::arg("role", node.role()), fmt::arg("name", node.name()),
                     fmt::arg("data", data_directory.string()));
}

}  // namespace keylease::deployment
