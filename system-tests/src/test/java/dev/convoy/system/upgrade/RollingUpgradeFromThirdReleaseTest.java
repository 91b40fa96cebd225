package dev.convoy.system.upgrade;

class RollingUpgradeFromThirdReleaseTest extends RollingUpgrade {
  @Override
  Release getRelease() {
    return Release.THIRD;
  }
}
