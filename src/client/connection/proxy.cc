#include "client/connection/proxy.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <regex>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/status.h"

namespace keylease::client {
namespace {

std::string GetVariable(const std::string& lower_case_name) {
  for (const std::string& name : {lower_case_name, absl::AsciiStrToUpper(lower_case_name)}) {
    const char* value = std::getenv(name.c_str());
    if (value != nullptr && *value != '\0') return value;
  }
  return "";
}

bool IsLoopback(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) return ntohl(address.s_addr) >> 24 == 127;
  return host == "localhost" || host.ends_with(".localhost") || host == "[::1]";
}

// An entry is "*", a host, "HOST:PORT" or a domain, which covers its subdomains.
bool IsExcluded(const std::string& host, const std::string& address) {
  const std::vector<std::string> entries = absl::StrSplit(
      absl::AsciiStrToLower(GetVariable("no_proxy")), absl::ByAnyChar(", "), absl::SkipEmpty());
  return std::ranges::any_of(entries, [&](const std::string& entry) {
    const std::string domain = entry.substr(std::min(entry.find_first_not_of("*."), entry.size()));
    return entry == "*" || entry == address || host == domain || host == "[" + entry + "]" ||
           host.ends_with("." + domain);
  });
}

}  // namespace

absl::StatusOr<std::string> SelectProxy(std::string_view address,
                                        std::string_view configured_proxy) {
  std::string proxy(configured_proxy);
  if (proxy.empty()) {
    const std::string lower_case_address = absl::AsciiStrToLower(std::string(address));
    const std::string host = lower_case_address.substr(0, address.rfind(':'));
    if (IsLoopback(host) || IsExcluded(host, lower_case_address)) return "";
    proxy = GetVariable("https_proxy");
  }
  if (proxy.empty()) return proxy;
  if (proxy.find("://") == std::string::npos) proxy = "http://" + proxy;
  const char* source = configured_proxy.empty() ? "https_proxy" : "proxy in client.json";
  // The messages omit the rest of the URL, which may hold a password.
  if (!proxy.starts_with("http://")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} has the scheme {}, but only http proxies are supported",
                                 source, proxy.substr(0, proxy.find("://"))));
  }
  static const std::regex kUrlPattern(R"(http://(.*@)?([\w.-]+|\[[\w:.%]+\])(:\d+)?(/[\w./-]*)?)");
  if (!std::regex_match(proxy, kUrlPattern)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     fmt::format("{} must have the form http://[USER:PASSWORD@]HOST:PORT", source));
  }
  return proxy;
}

}  // namespace keylease::client
