package dev.convoy.system.upgrade;

/** The same upgrades from the second release, which skip a feature level. */
class RollingUpgradeFromSecondReleaseTest extends RollingUpgradeTest {
  @Override
  Release getRelease() {
    return Release.SECOND;
  }
}
