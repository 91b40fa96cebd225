# dependency-4: `https_proxy` is ignored

Status: fixed

- **Found by** a model tester of the libraries' behaviour.
- **Kind:** broken promise. The store is unreachable, or its traffic bypasses the proxy. **Takes:** plain use.
- **Promise:** "Requests go through the proxy in `http_proxy` or `https_proxy`" (docs/object-store.md).
- **Steps:** give a node an `https://` endpoint and only `https_proxy`.
- **Expected:** the proxy gets the connections. **Got:** the endpoint got 16 and 21, the proxy 0. With `http_proxy`, the same HTTPS endpoint goes through the proxy.
- **Repeated:** 2 of 2; the control passed.
- **Cause (read):** the SDK's `ProxyEnvironmentVariableConfigProvider` selects the variable by the scheme of its proxy configuration, which defaults to `http`, not by the endpoint.
  `S3ObjectStore` sets no proxy configuration. https://github.com/aws/aws-sdk-java-v2/issues/3868 reports the same for the system properties.
- **Same mistake:** the STS client of `S3Credentials.WebIdentity`. By reading, a `no_proxy` entry becomes a regular expression, so `.example.com` and CIDR ranges do not mean what they mean to curl.
- **Fix.** `EnvironmentProxy` selects the variable by the scheme of the endpoint, for the S3 and STS clients. It also matches `no_proxy` by domain, because a host that curl reaches directly would otherwise have moved behind the proxy with this fix. `EnvironmentProxyTest` has that rule.
- **Rejected.** `ProxyConfiguration.scheme("https")`, which also speaks TLS to the proxy.
- **Test.** `system-tests/cases/objects/dependency_4_https_proxy_is_ignored.py`.
